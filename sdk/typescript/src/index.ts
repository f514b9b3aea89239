// `protocol/` verifies and does no I/O. `client/` talks to servers. `wallet/` and `till/` use both, and keep their state in a `journal/`.

export { fetchAmendments, learnAmendments } from "./client/amendments.js";
export { type BankAllowance, BankOperator, fetchAllowance } from "./client/bank.js";
export { Courier, type CourierOptions, type DeliveryOptions } from "./client/courier.js";
export { call, fromBase64, refusesCursor } from "./client/http.js";
export type { Waiting } from "./client/time.js";
export { type BankRefusal, Closed, Died, TallylineError, TimedOut, Unknown } from "./error.js";
export { BrowserJournal } from "./journal/browser.js";
export type { Journal } from "./journal/journal.js";
export { type Account, accountOf, parseAccount, parseAddress } from "./protocol/account.js";
export type { Allowance } from "./protocol/allowance.js";
export { type Amendment, type SignedAmendment, verifyAmendment } from "./protocol/amendment.js";
export { choiceAt } from "./protocol/ballot.js";
export { Body } from "./protocol/body.js";
export { order, Quorum, type Sway, type Votes } from "./protocol/bounds.js";
export { decode, encode, type Hex } from "./protocol/codec.js";
export { diedOfDeadline } from "./protocol/death.js";
export { type Currency, Network, type NetworkFile } from "./protocol/network.js";
export { type Pass, parsePass } from "./protocol/pass.js";
export { parseId } from "./protocol/pasted.js";
export { type PayBack, payBackOf } from "./protocol/payback.js";
export { Payment, paymentId, signPayment, type Terms, verifyPayment } from "./protocol/payment.js";
export {
  checkFate,
  checkProof,
  type Fate,
  type Paid,
  type Verdict,
  verifyFate,
  verifyProof,
} from "./protocol/proof.js";
export { showReference } from "./protocol/reference.js";
export {
  type PaymentRequest,
  parseReference,
  parseRequest,
  qrCode,
  requestUri,
  stemOf,
} from "./protocol/request.js";
export { SecretKey } from "./protocol/signature.js";
export { readStatement, type Statement } from "./protocol/statement.js";
export { readVeils } from "./protocol/veil.js";
export { LogRecord } from "./protocol/vote.js";
export type { Holdup } from "./till/findings.js";
export type { Outcome } from "./till/judging.js";
export type { Order } from "./till/requests.js";
export type { Disposition } from "./till/sale.js";
export { type Taking, Till, type TillOptions, watchIncoming } from "./till/till.js";
export type { Bill } from "./wallet/bills.js";
export type { OutgoingPayment } from "./wallet/outgoing.js";
export type { Refund } from "./wallet/refunds.js";
export { describeWait, NotSigned, type Wait } from "./wallet/wait.js";
export { Wallet, type WalletOptions } from "./wallet/wallet.js";
