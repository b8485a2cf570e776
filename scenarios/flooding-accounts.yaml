extends: small.yaml
description: Four accounts each send twice as many groups as all the others together
workload:
  extraAccounts:
    - {account: A2996, rateFactor: 2}
    - {account: A2997, rateFactor: 2}
    - {account: A2998, rateFactor: 2}
    - {account: A2999, rateFactor: 2}
