// What a wallet can be waiting for, and how it says so.

import { TallylineError } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import type { Range } from "../protocol/range.js";

/** What must happen before a wallet signs another bill. */
export type Wait =
  | { for: "history" | "old_receipts" | "sweep" | "bank" | "allowance" | "release" | "turn" }
  | { for: "payment"; id: Hex }
  | { for: "proofs"; range: Range };

/** The bill's turn has not come, and no payment for it is under way. */
export class NotSigned extends TallylineError {
  constructor(readonly wait: Wait) {
    super("not_signed", `the wallet waits for ${describeWait(wait)}; no new bill was signed`, true);
  }
}

/** No wait can end, since nobody can prove what became of some of the account's money. */
export const historyLost = () =>
  new TallylineError(
    "history_lost",
    "the archives have lost part of what this account has paid, so this wallet cannot tell which bills are paid, and can pay no more. " +
      "Use a device that has paid since before the loss, or ask the bank to move the money to a new account. " +
      "Check the bank's statements before you pay this bill again",
  );

/** Nothing shows that the account lacks more than `atLeast`. */
export const bankBehind = (network: Network, atLeast: bigint) =>
  new TallylineError(
    "catching_up",
    `the bank may lack some of the account's money; at least ${network.format(atLeast)} can be spent`,
    true,
    { atLeast },
  );

/** In words that follow "waits for". */
export function describeWait(wait: Wait): string {
  switch (wait.for) {
    case "history":
      return "an archive to list what its key has paid, since another copy of the wallet may have used it";
    case "old_receipts":
      return "the archives to show what it paid before the network's upgrade, which needs the whole history, and the log of any validator that could still confirm a payment";
    case "payment":
      return `the end of its payment ${wait.id}, which \`fate\` sends and \`cancel\` calls off`;
    case "sweep":
      return "the validators and an archive to release what dead payments left behind";
    case "proofs":
      return `an archive with the whole history to show what became of its line from ${wait.range.start} to ${wait.range.end}`;
    case "bank":
      return "its bank to say how much it may spend";
    case "allowance":
      return "its bank to say whether it has revoked the allowance";
    case "release":
      return "its bank to give back money that has been released";
    case "turn":
      return "a pause to end, since its payments keep dying; another device may be paying from this account";
  }
}
