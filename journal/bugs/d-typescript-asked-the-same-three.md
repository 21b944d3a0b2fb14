# D-same-three: the TypeScript client kept asking three validators that did not hear a chain

**How it showed.** A model that tested the clients and connectors cut three of five validators off from a chain. The TypeScript client said retry for as long as it waited, while the other two said valid.

**Cause.** A request stops after three doubts, and every request took the validators in the same order. The Go client rotates them.

**Cure.** After such a request, the others are rotated at random. The preferred validator still comes first.
A fixed step was tried first. A second testing model repeated two questions in turn, and one always met the same three. The Go client did so with four, and now rotates at random too.

**Tests.** `TestNoCycleOfQuestionsAlwaysMeetsTheSameValidators`, and "checks that are repeated find the one validator of five that hears its chain", in `clients/typescript/test/check.test.ts`.

**Cost.** None.
