openapi: 3.1.0
info:
  title: Leglock
  version: "1"
  description: Executes groups of 2 to 6 orders on independent venues, all or nothing.
security:
  - bearerToken: []
paths:
  /v1/groups:
    post:
      operationId: submitGroup
      summary: Submit a group and wait for its outcome
      description: An ID is attempted at most once. Resubmitting it returns the stored outcome.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Group"}
      responses:
        "200": {$ref: "#/components/responses/GroupStatus"}
        "400": {$ref: "#/components/responses/Problem", description: Invalid. Names the leg and field.}
        "401": {$ref: "#/components/responses/Problem", description: The token is missing or unknown.}
        "403": {$ref: "#/components/responses/Problem", description: "The token lacks the account or the role, or a limit refused the group."}
        "409": {$ref: "#/components/responses/Problem", description: The trade date is closed. Started nothing.}
        "410": {$ref: "#/components/responses/Problem", description: The trade date is dropped. Started nothing.}
        "413": {$ref: "#/components/responses/Problem", description: The body exceeds 64 KiB.}
        "422": {$ref: "#/components/responses/Problem", description: The ID has different legs.}
        "429": {$ref: "#/components/responses/Problem", description: Over a limit. Started nothing.}
        "503": {$ref: "#/components/responses/Problem", description: Unavailable. Started nothing.}
        "504": {$ref: "#/components/responses/Problem", description: Unknown. Resubmit the same ID.}
    get:
      operationId: findGroup
      summary: Read a group, with its ID in the query
      parameters:
        - {name: id, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/TradeDate"
      responses:
        "200": {$ref: "#/components/responses/GroupStatus"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/groups/{id}:
    get:
      operationId: getGroup
      summary: Read a group
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - $ref: "#/components/parameters/Account"
        - $ref: "#/components/parameters/TradeDate"
      responses:
        "200": {$ref: "#/components/responses/GroupStatus"}
        "404": {$ref: "#/components/responses/Problem", description: Not begun yet. This is not final.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/outcomes:
    get:
      operationId: readOutcomes
      summary: Read the next page of outcomes of the token's accounts
      parameters:
        - $ref: "#/components/parameters/TradeDate"
        - {name: since, in: query, description: The earliest decidedAt., schema: {type: string, format: date-time}}
        - {name: cursor, in: query, description: From the previous page., schema: {type: string}}
        - $ref: "#/components/parameters/OptionalAccount"
      responses:
        "200":
          description: A page, which can be empty before the end.
          content:
            application/json:
              schema:
                type: object
                required: [cursor, atEnd, groups]
                properties:
                  cursor: {type: string}
                  atEnd: {type: boolean}
                  groups: {type: array, items: {$ref: "#/components/schemas/GroupStatus"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/outcomes/stream:
    get:
      operationId: streamOutcomes
      summary: Follow the outcomes of the token's accounts as server-sent events
      parameters:
        - $ref: "#/components/parameters/TradeDate"
        - {name: since, in: query, description: The earliest decidedAt., schema: {type: string, format: date-time}}
        - {name: cursor, in: query, description: 'From an event or a page, or "latest".', schema: {type: string}}
        - {name: Last-Event-ID, in: header, description: A cursor that overrides the parameter., schema: {type: string}}
        - $ref: "#/components/parameters/OptionalAccount"
      responses:
        "200":
          description: >-
            An event without a type holds a page of /v1/outcomes, and its id is that page's cursor.
            The types "interruption" and "failure" hold a problem, and the latter ends the stream.
          content:
            text/event-stream:
              schema: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/kill-switch:
    get:
      operationId: listHalts
      summary: List the kill switches that are on, for all accounts or one of the token's
      responses:
        "200":
          description: The switches that are on at any shard that answered.
          content:
            application/json:
              schema:
                type: object
                required: [halts]
                properties:
                  halts: {type: array, items: {$ref: "#/components/schemas/Halt"}}
                  unavailableShards:
                    type: array
                    items: {type: integer}
                    description: The shards that did not answer, whose switches may differ. Absent if all did.
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: haltTrading
      summary: Refuse new groups while open ones finish (trader, risk or admin)
      parameters:
        - {$ref: "#/components/parameters/OptionalAccount"}
        - name: Idempotency-Key
          in: header
          description: The requests of one token with the same key make one halt.
          schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/KillSwitch"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: resumeTrading
      summary: Turn a kill switch off, unless it is on with another haltId or a higher role set it
      parameters:
        - {$ref: "#/components/parameters/OptionalAccount"}
        - name: haltId
          in: query
          required: true
          description: The halt to lift, as PUT or GET returned it.
          schema: {type: integer, format: int64, minimum: 0}
      responses:
        "200": {$ref: "#/components/responses/KillSwitch"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/kill-switch/history:
    get:
      operationId: listHaltChanges
      summary: List who changed which kill switch, oldest first, for the token's accounts
      responses:
        "200":
          description: "`changes`, each with `account` (null for all accounts), `halted`, `author` and `changedAt`."
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/venues:
    get:
      operationId: listVenues
      summary: List the venues and their states
      responses:
        "200":
          description: Every venue.
          content:
            application/json:
              schema:
                type: object
                required: [venues]
                properties:
                  venues:
                    type: array
                    items:
                      type: object
                      required: [name, state]
                      properties:
                        name: {type: string}
                        state: {type: string, enum: [OPEN, DEGRADED, UNAVAILABLE, CLOSED, SUSPENDED, RETIRED]}
                        opensAt: {type: string, format: date-time, description: "If it is CLOSED, and opens by itself."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/instruments:
    get:
      operationId: listInstruments
      summary: Read a page of a venue's instruments, or one symbol
      parameters:
        - {name: venue, in: query, required: true, schema: {type: string}}
        - {name: symbol, in: query, schema: {type: string}}
        - {name: cursor, in: query, description: From the previous page., schema: {type: string}}
      responses:
        "200":
          description: At most 1,000 instruments. A page can be empty before the end.
          content:
            application/json:
              schema:
                type: object
                required: [instruments, cursor]
                properties:
                  instruments: {type: array, items: {$ref: "#/components/schemas/Instrument"}}
                  cursor: {type: [string, "null"], description: Null on the last page.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/limits:
    get:
      operationId: getLimits
      summary: Read the pre-trade limits of one of the token's accounts
      parameters:
        - $ref: "#/components/parameters/Account"
      responses:
        "200":
          description: Null means no limit.
          content:
            application/json:
              schema:
                type: object
                required: [account, status, maxQuantity, maxNotional, priceCollarPercent, maxGroupsPerSecond]
                properties:
                  account: {type: string}
                  status: {type: string, enum: [ACTIVE, SUSPENDED, RETIRED]}
                  maxQuantity: {type: [string, "null"], description: Per leg.}
                  maxNotional:
                    type: [object, "null"]
                    additionalProperties: {type: string}
                    description: Per group, by currency. An absent currency has the limit 0.
                  priceCollarPercent: {type: [string, "null"]}
                  maxGroupsPerSecond: {type: [integer, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/credit:
    get:
      operationId: listCreditUses
      summary: Read the use of credit limits on one date, by default the UTC day
      parameters:
        - $ref: "#/components/parameters/OptionalAccount"
        - $ref: "#/components/parameters/TradeDate"
      responses:
        "200":
          description: Each limit that covers the account.
          content:
            application/json:
              schema:
                type: object
                required: [limits]
                properties:
                  limits:
                    type: array
                    items:
                      type: object
                      required: [name, tradeDate, currency, maxNotional, usedNotional]
                      properties:
                        name: {type: string}
                        account: {type: string, description: Absent if the accounts share the limit.}
                        tradeDate: {type: string, format: date}
                        currency: {type: string}
                        maxNotional: {type: string}
                        usedNotional: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/limits/refusals:
    get:
      operationId: listLimitRefusals
      summary: List the most recent refusals by a limit, oldest first, for the token's accounts
      parameters:
        - $ref: "#/components/parameters/OptionalAccount"
      responses:
        "200":
          description: The records of every shard.
          content:
            application/json:
              schema:
                type: object
                required: [refusals]
                properties:
                  refusals: {type: array, items: {$ref: "#/components/schemas/LimitRefusal"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/node:
    get:
      operationId: getNodeStatus
      summary: Read this node's readiness, shard replicas and metrics (admin token)
      responses:
        "200": {description: The status., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: getClusterStatus
      summary: Read the status of every coordinator and venue (admin token)
      responses:
        "200": {description: The statuses., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /health:
    get:
      operationId: checkHealth
      security: []
      responses:
        "200": {description: The process is running.}
  /ready:
    get:
      operationId: checkReadiness
      security: []
      responses:
        "200": {description: The node can serve requests.}
        "503": {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      security: []
      responses:
        "200": {description: Prometheus text., content: {text/plain: {schema: {type: string}}}}
components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer}
  parameters:
    Account: {name: account, in: query, required: true, schema: {type: string}, example: A0007}
    TradeDate: {name: tradeDate, in: query, schema: {type: string, format: date}}
    OptionalAccount: {name: account, in: query, description: Omit it for all., schema: {type: string}}
  responses:
    GroupStatus:
      description: The group. COMMITTED and ABORTED are final.
      headers:
        Idempotent-Replayed: {description: Present if an earlier request started the group., schema: {type: boolean}}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/GroupStatus"}
    KillSwitch:
      description: Every shard has durably applied the change.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Halt"}
    Problem:
      description: An error.
      headers:
        Retry-After: {description: In seconds. Present if a retry can succeed., schema: {type: integer}}
      content:
        application/problem+json:
          schema:
            type: object
            required: [type, title, status, code, detail]
            properties:
              type: {type: string}
              title: {type: string}
              status: {type: integer}
              code: {type: string, examples: [INVALID, CONFLICT, NO_QUORUM, UNKNOWN]}
              detail: {type: string}
              lookedUp:
                type: boolean
                description: On a refused submission. Unless it is true, an earlier submission of the ID may have traded.
              retryAfterMs: {type: integer}
  schemas:
    Halt:
      type: object
      required: [account, halted, haltId]
      properties:
        account: {type: [string, "null"]}
        halted: {type: boolean, description: True only if every shard confirmed that the switch is on.}
        haltId: {type: integer, format: int64}
        unhaltedShards: {type: array, items: {type: integer}, description: "In a list: the shards that answered without it."}
        role: {type: string, enum: [trader, risk, admin], description: "In a list: the lowest role that may lift it."}
        author: {type: string, description: "In a list: who last turned it on, if recorded."}
        changedAt: {type: string, format: date-time}
    Instrument:
      type: object
      required: [symbol, status, currency, tickSize, lotSize, multiplier, referencePrice]
      additionalProperties: {type: string, description: "An optional field of the markets file, such as securityId."}
      properties:
        symbol: {type: string}
        status: {type: string, enum: [ACTIVE, SUSPENDED, RETIRED]}
        currency: {type: string}
        tickSize: {type: string}
        lotSize: {type: string}
        multiplier: {type: string}
        referencePrice: {$ref: "#/components/schemas/Price"}
        priceCollar: {$ref: "#/components/schemas/Price"}
    LimitRefusal:
      type: object
      required: [refusedAt, account, id, submittedBy, code, detail, count]
      properties:
        refusedAt: {type: string, format: date-time}
        account: {type: string}
        id: {$ref: "#/components/schemas/Id"}
        tradeDate: {type: string, format: date}
        submittedBy: {type: string}
        code: {type: string, enum: [LIMIT_EXCEEDED, RATE_LIMITED]}
        detail: {type: string}
        count: {type: integer, description: "1, plus the account's following refusals that have no record."}
    Id: {type: string, pattern: "^[ -~]{1,64}$", description: Unique within the account.}
    Price: {type: string, description: An exact multiple of the tick size., examples: ["100.25"]}
    Leg:
      type: object
      required: [venue, symbol, side, quantity]
      properties:
        venue: {type: string, examples: [V00]}
        symbol: {type: string, examples: [S0001]}
        side: {type: string, enum: [BUY, SELL, SELL_SHORT, SELL_SHORT_EXEMPT]}
        quantity: {type: [number, string], description: A positive multiple of the lot size.}
        limitPrice: {$ref: "#/components/schemas/Price"}
    Fill:
      type: object
      required: [quantity, price]
      properties:
        quantity: {type: number}
        price: {$ref: "#/components/schemas/Price"}
    Group:
      type: object
      required: [id, account, legs]
      additionalProperties: false
      properties:
        id: {$ref: "#/components/schemas/Id"}
        account: {type: string, examples: [A0007]}
        maxNetCost: {type: string, description: "The most that the fills may cost, with sells negative."}
        tag: {type: string, maxLength: 128, pattern: "^[ -~]*$", description: Your own text. A known ID keeps its first tag.}
        tradeDate: {type: string, format: date, description: Part of the ID. Send it with every retry and read.}
        timeoutMs:
          description: How long the group may wait before it starts.
          type: integer
          minimum: 1
          maximum: 60000
          default: 1000
        legs:
          type: array
          minItems: 2
          maxItems: 6
          items: {$ref: "#/components/schemas/Leg", required: [limitPrice], unevaluatedProperties: false}
    GroupStatus:
      type: object
      required: [id, account, status, reason, legs]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        account: {type: string}
        status: {type: string, enum: [COMMITTED, ABORTED, PENDING]}
        reason: {type: [string, "null"], examples: [NO_LIQUIDITY on leg 1 at V03]}
        reasonCode: {type: string, examples: [NO_LIQUIDITY]}
        reasonLegIndex: {type: integer}
        availableQuantity: {type: number, description: "What that leg could have locked within its limit price, if its venue said."}
        quotedNetCost: {type: string, description: "With NET_LIMIT_EXCEEDED, what the locked fills would have cost."}
        tag: {type: string, description: That of the submission which started the group.}
        tradeDate: {type: string, format: date}
        decidedAt: {type: string, format: date-time}
        submittedBy: {type: string, description: The name of the token that started the group.}
        maxNetCost: {type: string}
        netCost: {type: string, description: Present if a group with maxNetCost committed and no recovery lost a leg.}
        legs:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Leg"
              - type: object
                required: [fills]
                properties:
                  filledQuantity: {type: number}
                  averagePrice: {type: string, description: Absent without a fill.}
                  fills: {type: array, items: {$ref: "#/components/schemas/Fill"}}
