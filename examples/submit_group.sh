#!/usr/bin/env bash
# Submits group.json and reads it back. Argument: a node's httpUrl. The token is in LEGLOCK_TOKEN.
set -euo pipefail
url=${1:?usage: submit_group.sh HTTP_URL}
url=${url%/}

# The header is passed on stdin, which keeps the token out of the process list.
send_request() {
  curl -sS --fail-with-body -w '\n' -H @- "$@" <<<"Authorization: Bearer $LEGLOCK_TOKEN"
}

send_request "$url/v1/groups" -H 'Content-Type: application/json' -d "@$(dirname "$0")/group.json"
send_request "$url/v1/groups/basket-1?account=A0007"
