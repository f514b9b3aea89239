// The pass that the page shows to a closed network. It is kept for as long as the tab is open.

import { type Pass, parsePass } from "@tallyline/sdk";

const KEY = "pass";

/** One in the URL is taken out of it, so that no bookmark or shared link has it. */
function read(): Pass | undefined {
  const given = new URLSearchParams(location.search).get(KEY);
  if (given !== null) {
    sessionStorage.setItem(KEY, given);
    history.replaceState(null, "", location.pathname + location.hash);
  }
  try {
    return parsePass(sessionStorage.getItem(KEY) ?? "");
  } catch {
    return undefined;
  }
}

export const pass: Pass | undefined = read();

/** The one account that the pass opens, unless it is a member's. */
export const ownAccount: string | undefined =
  pass?.holder.kind === "account" ? pass.holder.account : undefined;

/** The page starts again, so that nothing stays on it which another pass has opened. */
export function changePass(text: string): void {
  sessionStorage.setItem(KEY, text && parsePass(text).text);
  location.reload();
}
