# After an error of the JVM, `submit` exited with the code of ABORTED

- **Found** by a model that tested the clients, from reading. With too little direct memory, `submit` exited with 1.
- **Cause.** picocli handles exceptions but no `Error`, for which the JVM exits with 1. A group may have traded by then.
- **Fix.** An uncaught error on the main thread exits with 3, as a full heap already did.
- **Cost.** None.
- **Test.** `TradingFilesEndToEndTest.reportsNoAbortAfterAnErrorOfTheJvm`.
