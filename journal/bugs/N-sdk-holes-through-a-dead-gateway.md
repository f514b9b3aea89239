# The SDK filled holes through a gateway that was down

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** The first gateway was down, and the second refused a payment with `too_many_holes`. The payment was still not confirmed after two minutes.

**Cause.** The payments in the holes always went to the first gateway in the list.

**Fix.** They go to the gateway that named the holes, as the Rust wallet's do.

**Tests.** "fills a hole through the gateway that named it".

**Cost.** `Courier.repeat` takes the gateway as its second argument.
