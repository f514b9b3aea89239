// `protocol/` verifies and does no I/O. `client/` talks to servers, and keeps its state in a `journal/`.

export { fetchAmendments } from "./client/amendments.js";
export { type BankAllowance, BankOperator, fetchAllowance } from "./client/bank.js";
export { Courier, type CourierOptions, type DeliveryOptions } from "./client/courier.js";
export { call, fromBase64, refusesCursor } from "./client/http.js";
export type { Disposition, Holdup, Outcome } from "./client/outcome.js";
export type { Order } from "./client/requests.js";
export { type Bill, NotSigned, type OutgoingPayment, type Refund, type Wait } from "./client/state.js";
export { type Taking, Till, type TillOptions, watchIncoming } from "./client/till.js";
export type { Waiting } from "./client/time.js";
export { Wallet, type WalletOptions } from "./client/wallet.js";
export { TallylineError, TimedOut } from "./error.js";
export { BrowserJournal } from "./journal/browser.js";
export type { Journal } from "./journal/journal.js";
export { type Amendment, type SignedAmendment, verifyAmendment } from "./protocol/amendment.js";
export { order, Quorum, type Sway, type Votes } from "./protocol/bounds.js";
export { decode, encode, type Hex } from "./protocol/codec.js";
export { type Currency, Network, type NetworkFile } from "./protocol/network.js";
export { parseId } from "./protocol/pasted.js";
export { type PayBack, payBackOf } from "./protocol/payback.js";
export {
  type Account,
  type Allowance,
  accountOf,
  Body,
  Payment,
  parseAccount,
  parseAddress,
  paymentId,
  signPayment,
  type Terms,
  verifyPayment,
} from "./protocol/payment.js";
export { type Fate, type Paid, type Verdict, verifyFate, verifyProof } from "./protocol/proof.js";
export { showReference } from "./protocol/reference.js";
export {
  type PaymentRequest,
  parseRequest,
  qrCode,
  referenceFor,
  requestUri,
  timeliness,
} from "./protocol/request.js";
export { SecretKey } from "./protocol/signature.js";
export { LogRecord } from "./protocol/vote.js";
