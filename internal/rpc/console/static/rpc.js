// Calls to the validator that served the page.

const timeoutMs = 3000;

// Refusal is a JSON-RPC error: the validator was reached, and would not answer.
export class Refusal extends Error {}

export async function call(method, ...params) {
  const response = await fetch(location.pathname, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    signal: AbortSignal.timeout(timeoutMs),
  });
  const reply = await response.json();
  if (reply.error) throw new Refusal(reply.error.message);
  return reply.result;
}

export const timeline = async () => (await fetch("timeline", { signal: AbortSignal.timeout(timeoutMs) })).json();

export const hex = (quantity) => "0x" + BigInt(quantity).toString(16);
