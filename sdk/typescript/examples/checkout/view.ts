// Each page is one screen, with a stage that decides which buttons show, and a line that says how things stand.

export const element = (id: string) => document.getElementById(id) as HTMLElement;

type Tone = "good" | "wait" | "bad";
export type Line = [stage: string, tone: Tone, text: string];

export function show(stage: string | undefined, tone: Tone, text: string): void {
  if (stage !== undefined) element("screen").dataset.stage = stage;
  Object.assign(element("status"), { className: tone, textContent: text });
}

export const showError = (error: Error): void => show(undefined, "bad", error.message);

/** Enables a button. If its work fails, the error is shown. */
export function onClick(id: string, work: () => Promise<unknown>): void {
  Object.assign(element(id), { onclick: () => work().catch(showError), disabled: false });
}

/** Calls `explain` every second for as long as `work` takes. */
export async function explaining<T>(work: Promise<T>, explain: () => void): Promise<T> {
  const timer = setInterval(explain, 1000);
  return work.finally(() => clearInterval(timer));
}
