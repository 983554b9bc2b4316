// Starts the validators, followers and proxies that tests run against.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { type TestContext } from "node:test";

export const OPENING_BALANCE = 1_000_000n;
const PROXY_BODY_LIMIT = 1 << 20;

interface Network {
  genesis_hash: string;
  validators: { endpoint: string; home: string; process_id: number }[];
  accounts: { key_path: string }[];
}

export const BINARY_PATH = join(import.meta.dirname, "../../../../bin/nerova");

export interface NetworkOptions {
  initialVersion: number;
  /** The validators activate each later version through this one. */
  maxVersion: number;
  /** In blocks. */
  activationDelay?: number;
}

export async function startNetwork(
  context: TestContext,
  { initialVersion, maxVersion, activationDelay = 5 }: NetworkOptions,
): Promise<Network> {
  const directory = mkdtempSync(join(tmpdir(), "nerova-"));
  const flags = `--json --initial-release ${initialVersion} --activation-delay ${activationDelay} --block-interval-ms 100 --initial-balance ${OPENING_BALANCE}`;
  // The latest release starts the chain, and then activates the later versions by itself.
  const binary = join(directory, `nerova-${initialVersion}`);
  // The launcher sets maxVersion, and gives only validator 1 the statement index.
  const launcher = `#!/bin/sh
for index in 0 1 2 3; do
  config="${directory}/network/validator-$index/config.toml"
  case "$*" in node*validator-$index*) sed -i.bak 's/^max_signal_version = .*/max_signal_version = ${maxVersion}/' "$config";; *) continue;; esac
  [ $index != 0 ] || sed -i.bak '/^.statements/,/^enabled/s/= true/= false/' "$config"
  [ $index != 1 ] || sed -i.bak '/^.statements/,/^enabled/s/= false/= true/' "$config"
done
exec "${BINARY_PATH}" "$@"`;
  writeFileSync(binary, launcher, { mode: 0o700 });
  const runner = spawn(
    binary,
    [
      "devnet",
      "up",
      "--directory",
      join(directory, "network"),
      "--release-directory",
      directory,
      ...flags.split(" "),
    ],
    { stdio: ["ignore", "pipe", "inherit"] },
  );
  const exited = once(runner, "exit");
  context.after(async () => {
    runner.kill();
    await exited;
    rmSync(directory, { recursive: true });
  });
  let output = "";
  for await (const line of createInterface(runner.stdout)) {
    output += line;
    if (line === "}") break;
  }
  return JSON.parse(output);
}

async function findFreeAddress(): Promise<string> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

/** Starts a follower with the statement index. Returns its endpoint with a token limited to account. */
export async function startFollower(
  context: TestContext,
  network: Network,
  account: string,
): Promise<{ url: string; token: string }> {
  const seedHome = network.validators[0]!.home;
  const [home, apiAddress] = [join(seedHome, `../follower-${account}`), await findFreeAddress()];
  const runCommand = (home: string, ...flags: string[]) =>
    JSON.parse(execFileSync(BINARY_PATH, [...flags, "--home", home, "--json"], { encoding: "utf8" }));
  const [, seedAddress] = /listen_address = .([\d.:]+)/.exec(
    readFileSync(join(seedHome, "config.toml"), "utf8"),
  )!;
  const seed = `${runCommand(seedHome, "status")[0].status.public_key}@${seedAddress}`;
  const flags = `--operator bank --from-snapshot --seed ${seed} --api-address ${apiAddress} --listen-address ${await findFreeAddress()}`;
  runCommand(seedHome, "peer", "add", runCommand(home, "init", ...flags.split(" ")).descriptor);
  copyFileSync(join(seedHome, "genesis.json"), join(home, "genesis.json"));
  const configPath = join(home, "config.toml");
  writeFileSync(configPath, readFileSync(configPath, "utf8").replace("enabled = false", "enabled = true"));
  runCommand(home, "token", "create", "bank", "--account", account, "--output", join(home, "bank.token"));
  const follower = spawn(BINARY_PATH, ["node", "--home", home], { stdio: "ignore" });
  const exited = once(follower, "exit");
  context.after(async () => {
    follower.kill("SIGKILL");
    await exited;
  });
  runCommand(home, "status", "--wait-for", "following");
  return { url: `http://${apiAddress}`, token: readFileSync(join(home, "bank.token"), "utf8").trim() };
}

/** Starts a faulty node: a proxy that alters the responses of one method. Returns its URL. */
export async function startProxy(
  context: TestContext,
  target: string,
  method: string,
  alterResponse: (body: any) => unknown,
): Promise<string> {
  const server = createServer(async (request, response) => {
    const requestBody = await text(request);
    if (requestBody.length > PROXY_BODY_LIMIT) return void response.writeHead(413).end();
    const { authorization } = request.headers;
    const upstream = await fetch(target + request.url, {
      method: "POST",
      headers: { "Content-Type": "application/json", ...(authorization && { authorization }) },
      body: requestBody,
    }).catch(() => undefined);
    // A later test may kill the target while a request that its client abandoned is still open.
    if (!upstream) return void response.destroy();
    const body = await upstream.json();
    if (upstream.ok && request.url?.endsWith(`/${method}`)) await alterResponse(body);
    response.writeHead(upstream.status, { "Content-Type": "application/json" }).end(JSON.stringify(body));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
