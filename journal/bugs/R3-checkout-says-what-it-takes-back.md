# The checkout example said things that it took back a moment later

**Found by** a tester in a browser (a model).

**How it showed.** With 200 ms of latency, a reload showed "The refund has not gone through", or the code of a paid sale. A double click put the new order aside. Opening an order that was put aside dropped the paid one. The phone showed messages for programmers.

**Cause.** The page took "no answer yet" for an answer. One button took another's place. Orders had no name on the screen.

**Fix.** A refund that has no outcome is asked for again, and is on its way until then. After a reload the code waits for the till to catch up. The button keeps its place. Orders swap, and have numbers. The phone has a sentence for each refusal, and asks again while nothing is known.

**Test.** "on a slow line, the checkout says nothing that it has to take back".

**Cost.** The SDK's till has `hasPayment`.
