# `Group.of` and `Leg.of` rejected names in lower case

- **Found by** a model that read the code.
- **Symptom.** `Leg.of("v01", ...)` threw, although venues and accounts match in any case.
- **Cause.** Only `Markets` normalized the case before it parsed a numbered name.
- **Fix.** Both factories normalize it in the same way.
- **Test.** `GroupTest.acceptsNumberedNamesInLowerCase`.
