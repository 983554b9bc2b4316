// The migration of an account to payment records: docs/payment-migration.md.
import { findHeldAsset, selectAccountSigners } from "./cancels.js";
import { OutcomeUnknownError } from "./errors.js";
import { deriveKeyOfId } from "./idempotency.js";
import type { Signer } from "./keys.js";
import { MAX_PAID_SERIES, type Delegation } from "./operations.js";
import type { PaymentContext } from "./payment-context.js";
import type { Receipt } from "./receipt.js";

/** Keeps the new state entries of a block near those of ordinary load. */
const MAX_CONCURRENT_COUNT = 32;

export interface AccountMigration extends Delegation {
  /** Every payment ID that clients of release 4 have paid from the account. */
  release4Ids: readonly string[];
}

/** Returns the release4Ids of account, which may be empty, or undefined if it must not migrate. */
export type MigrationPlanner = (
  account: string,
) => readonly string[] | undefined | Promise<readonly string[] | undefined>;

export class Migrations {
  /** The running or successful migration of each account, which concurrent payments share. */
  readonly #planned = new Map<string, Promise<boolean>>();

  constructor(
    private readonly context: PaymentContext,
    private readonly planMigration?: MigrationPlanner,
  ) {}

  /** Returns the receipt of the last transaction, which is sent only after all others have succeeded. */
  async migrateAccount(
    account: string,
    release4Ids: readonly string[],
    signers: readonly Signer[],
  ): Promise<Receipt> {
    const remaining = [...new Set(release4Ids.map((id) => deriveKeyOfId(id).split(":")[0]!))];
    const assetId = (await findHeldAsset(this.context.readState, account, [])) ?? 0;
    const submitSeries = async (paidSeries: string[], isPartial: boolean): Promise<Receipt> => {
      const receipt = await this.context.signAndSubmit(
        { type: "migrate", account, assetId, isPartial, paidSeries },
        signers,
      );
      if (receipt.code !== "succeeded")
        throw new Error(`migration of account ${account} failed: ${receipt.code}`);
      return receipt;
    };
    while (remaining.length > MAX_PAID_SERIES) {
      const partials: Promise<Receipt>[] = [];
      while (remaining.length > MAX_PAID_SERIES && partials.length < MAX_CONCURRENT_COUNT)
        partials.push(submitSeries(remaining.splice(-MAX_PAID_SERIES), true));
      await Promise.all(partials);
    }
    return submitSeries(remaining, false);
  }

  /** Migrates those of accounts that planMigration permits and signers control. Reports whether there were any. */
  async migrateAsPlanned(accounts: readonly string[], signers: readonly Signer[]): Promise<boolean> {
    const migrations = Promise.all(accounts.map((account) => this.#joinMigration(account, signers)));
    const results = await this.context.pool.waitUntilDeadline(migrations);
    if (!results) throw new OutcomeUnknownError(`the migration of ${accounts.join(", ")} exceeded timeoutMs`);
    return results.includes(true);
  }

  #joinMigration(account: string, signers: readonly Signer[]): Promise<boolean> {
    let migration = this.#planned.get(account);
    if (!migration) {
      migration = this.context.pool.runSharedWork(() => this.#runPlannedMigration(account, signers));
      this.#planned.set(account, migration);
      void migration.catch(() => false).then((isMigrated) => isMigrated || this.#planned.delete(account));
    }
    return migration;
  }

  async #runPlannedMigration(account: string, signers: readonly Signer[]): Promise<boolean> {
    const release4Ids = await this.planMigration?.(account);
    if (!release4Ids) return false;
    // The ledger would mark the keys of a settlement's other accounts as delegates.
    const accountSigners = await selectAccountSigners(this.context.readState, account, signers);
    if (accountSigners) await this.migrateAccount(account, release4Ids, accountSigners);
    return !!accountSigners;
  }
}
