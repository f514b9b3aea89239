// The merchant's side: one order on the screen, and below it those that were put aside.

import { BrowserJournal, qrCode, Till, type Wallet } from "@tallyline/sdk";
import { network, openWallet } from "./device.js";
import { Order, PART, PRICE, type Saved } from "./order.js";
import { element, onClick, show, showError } from "./view.js";

async function run(wallet: Wallet): Promise<void> {
  const till = await Till.open({
    network,
    account: wallet.account,
    journal: await BrowserJournal.open(`${wallet.account}/till`),
    // With its wallet, the till pays back by itself what comes late, twice or in the wrong amount.
    wallet,
    onCutOff: (isCutOff) => element("cut-off").toggleAttribute("hidden", !isCutOff),
  });

  const key = `${wallet.account}/orders`;
  const saved: { shown?: string; count?: number; orders: Saved[] } = JSON.parse(
    localStorage[key] ?? '{"orders": []}',
  );
  const orders = new Set(saved.orders.map((it) => new Order(it, false, till, wallet, render)));
  let shown = [...orders].find((it) => it.saved.reference === saved.shown);
  let count = saved.count ?? 0;
  const rows = new Map<Order, HTMLElement>();

  /** The order that was on the screen is put aside, where it can still be refunded. */
  function turnTo(next?: Order) {
    shown = next;
    render();
  }

  function render() {
    localStorage[key] = JSON.stringify({
      shown: shown?.saved.reference,
      count,
      orders: [...orders].map((it) => it.saved),
    });
    show(...(shown?.line ?? ["ended", "wait", ""]));
    element("name").textContent = shown?.saved.name ?? "";
    const uri = shown?.request?.uri;
    if (uri && element("code").dataset.uri !== uri) {
      Object.assign(element("code"), { innerHTML: qrCode(uri) }).dataset.uri = uri;
      element("link").setAttribute("href", `phone#${encodeURIComponent(uri)}`);
    }
    for (const [order, row] of rows) row.hidden = order === shown || !orders.has(order);
    for (const order of [...orders].filter((it) => it !== shown)) {
      const [row, [, tone, text]] = [
        rows.get(order) ?? element("aside").appendChild(document.createElement("button")),
        order.line,
      ];
      Object.assign(row, {
        className: tone,
        textContent: `${order.saved.name}: ${text}`,
        onclick: () => turnTo(order),
      });
      rows.set(order, row);
    }
  }

  element("price").textContent = network.format(PRICE);
  element("refund-part").textContent = `Refund ${network.format(PART)}`;
  onClick("refund-part", async () => shown?.refund(1, PART));
  onClick("refund-rest", async () => shown?.refund(2));
  onClick("put-aside", async () => shown?.hasEnded || turnTo());
  onClick("new-order", async () => {
    // The second click of a double click finds the new order on the screen.
    if (shown && !shown.hasEnded) return;
    // An order leaves for good only here, once the cashier has seen how it ended.
    shown?.dismiss();
    if (shown) orders.delete(shown);
    const name = `Order ${++count}, of ${new Date().toLocaleTimeString()}`;
    const order = new Order({ reference: crypto.randomUUID(), name }, true, till, wallet, render);
    orders.add(order);
    turnTo(order);
  });
  render();
  setInterval(render, 1000);
  // A refund may have been on its way when the page was closed.
  await wallet.resume();
}

openWallet("shop", 1).then(run).catch(showError);
