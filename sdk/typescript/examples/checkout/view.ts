export const element = (id: string) => document.getElementById(id) as HTMLElement;

export function show(id: string, tone: "good" | "wait" | "bad", text: string): void {
  Object.assign(element(id), { className: tone, textContent: text });
}

/** Enables a button. If its work fails, the error is shown in the element `status`. */
export function onClick(id: string, status: string, work: () => Promise<unknown>): void {
  const onclick = () => work().catch((error) => show(status, "bad", error.message));
  Object.assign(element(id), { onclick, disabled: false });
}
