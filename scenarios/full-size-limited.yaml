# The main benchmark with a credit limit that no account reaches, which the checker audits.
extends: full-size.yaml
description: The full-size load and faults, with a credit limit for every account
cluster: {creditLimit: 1000000000000}
