extends: small.yaml
description: A coordinator and the hot venue each lose a third of their time, in pauses of 2 to 40 ms
faults:
  - action: pause
    target: seeded_coordinator
    atSeconds: 0
    everySeconds: 0.031
    durationMs: [4, 9, 2, 25, 6, 3, 14, 5, 8, 2, 40, 7, 3, 11, 17]
  - action: pause
    target: hot_venue
    atSeconds: 0
    everySeconds: 0.029
    durationMs: [3, 12, 5, 2, 21, 7, 4, 9, 35, 2, 6, 15, 8]
