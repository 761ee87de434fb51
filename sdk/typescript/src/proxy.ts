// Finds the proxy for a coordinator, by the same rules as the Go client, and goes through it.

import { BlockList, isIP, type Socket } from "node:net";
import { TLSSocket } from "node:tls";

import { HttpsProxyAgent } from "https-proxy-agent";

const family = (address: string) => (isIP(address) === 4 ? "ipv4" : "ipv6");
const unbracketed = (host: string) => host.replace(/^\[(.*)\]$/, "$1");
const variable = (name: string) => [process.env[name], process.env[name.toUpperCase()]].find(Boolean);

/** Says whether one entry of NO_PROXY covers a host: as a domain, an address or a prefix, with or without a port. */
function covers(entry: string, host: string, port: string): boolean {
  const [, named = entry, onlyPort = port] = isIP(entry) ? [] : (/^(.*):(\d+)$/.exec(entry) ?? []);
  if (onlyPort !== port) return false;
  const [address = "", length] = unbracketed(named).split("/");
  if (!isIP(address)) return /^[*.]/.test(named) ? host.endsWith(named.replace(/^\*/, "")) : `.${host}`.endsWith(`.${named}`);
  const allBits = isIP(address) === 4 ? 32 : 128;
  const bits = length === undefined ? allBits : Number.parseInt(length);
  if (isIP(address) !== isIP(host) || !(bits >= 0 && bits <= allBits)) return false;
  const prefix = new BlockList();
  prefix.addSubnet(address, bits, family(address));
  return prefix.check(host, family(host));
}

/** Reads HTTPS_PROXY, ALL_PROXY and NO_PROXY. It never names a proxy for a loopback address. */
export function proxyFor(url: string): string | undefined {
  const { hostname, port } = new URL(url);
  const proxy = variable("https_proxy") ?? variable("all_proxy");
  const direct = ["localhost", "127.0.0.0/8", "::1", ...(variable("no_proxy")?.toLowerCase().match(/[^,\s]+/g) ?? [])];
  if (!proxy || direct.some((entry) => covers(entry, unbracketed(hostname), port || "443"))) return undefined;
  return proxy.includes("://") ? proxy : `http://${proxy}`;
}

/**
 * Gives a request only a tunnel with TLS to the coordinator. Where the proxy refuses one, its library would give the request a
 * socket that replays the refusal. Anyone on the way to the proxy can write that, and it would pass for the coordinator's answer.
 */
export class TunnelAgent extends HttpsProxyAgent<string> {
  override async connect(...[request, options]: Parameters<HttpsProxyAgent<string>["connect"]>): Promise<Socket> {
    let status = 0;
    request.once("proxyConnect", ({ statusCode }: { statusCode: number }) => (status = statusCode));
    const socket = await super.connect(request, options);
    if (socket instanceof TLSSocket) return socket;
    socket.destroy();
    throw new Error(`the proxy refused a tunnel to ${request.host} with the status ${status}`);
  }
}
