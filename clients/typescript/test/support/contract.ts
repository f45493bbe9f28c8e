// Compiles contracts/TiercertVerifier.sol with solc, and runs it in the EthereumJS EVM.

import assert from "node:assert/strict";
import { Common, Hardfork, Mainnet } from "@ethereumjs/common";
import { createEVM, type ExecResult } from "@ethereumjs/evm";
import { concat, getBytes, hexlify, Interface } from "ethers";
import solc from "solc";
import {
  computeTransactionId,
  encodeFinalityArguments,
  encodeTransactionArguments,
  type Transaction,
  type TransactionProof,
} from "../../src/index.js";
import { readRepositoryFile } from "./fixtures.js";

const GAS_LIMIT = 10_000_000n;

function compileContract() {
  const input = {
    language: "Solidity",
    sources: { source: { content: readRepositoryFile("contracts/TiercertVerifier.sol") } },
    settings: {
      evmVersion: "prague",
      optimizer: { enabled: true, runs: 10_000 },
      outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
    },
  };
  const { errors = [], contracts } = JSON.parse(solc.compile(JSON.stringify(input)));
  assert.deepEqual(
    errors.map((error: { formattedMessage: string }) => error.formattedMessage),
    [],
    "warnings count as errors",
  );
  const { abi, evm } = contracts.source.TiercertVerifier;
  return { abi: new Interface(abi), bytecode: `0x${evm.bytecode.object}` };
}

const { abi, bytecode } = compileContract();

function checkResult({ exceptionError, returnValue }: ExecResult): void {
  if (!exceptionError) return;
  throw new Error((returnValue.length >= 4 && abi.parseError(returnValue)?.name) || exceptionError.error);
}

export type CallContract = (
  name: string,
  values: readonly unknown[],
  gasLimit?: bigint,
) => Promise<{ output: string; gas: number }>;

/** A revert becomes an Error whose message is the name of the contract's error. `gas` is execution gas. */
export async function deployContract(
  groupKey: string,
  chainId: string,
  hardfork: Hardfork = Hardfork.Prague,
  deploymentGasLimit = GAS_LIMIT,
): Promise<CallContract> {
  const evm = await createEVM({ common: new Common({ chain: Mainnet, hardfork }) });
  // A transaction starts with the precompiles warm (EIP-2929), but a bare call does not.
  for (const address of evm.precompiles.keys()) evm.journal.addAlwaysWarmAddress(address);
  const data = getBytes(concat([bytecode, abi.encodeDeploy([groupKey, `0x${chainId}`])]));
  const { createdAddress, execResult } = await evm.runCall({ data, gasLimit: deploymentGasLimit });
  checkResult(execResult);
  return async (name, values, gasLimit = GAS_LIMIT) => {
    const data = getBytes(abi.encodeFunctionData(name, values));
    const { execResult } = await evm.runCall({
      to: createdAddress,
      data,
      gasLimit,
      isStatic: true,
    });
    checkResult(execResult);
    return { output: hexlify(execResult.returnValue).slice(2), gas: Number(execResult.executionGasUsed) };
  };
}

/** Returns the execution gas of each function. */
export async function assertAccepted(call: CallContract, proof: TransactionProof, transaction: Transaction) {
  const finality = await call("verifyFinality", encodeFinalityArguments(proof.finality));
  assert.equal(finality.output, proof.finality.block_hash);
  const inclusion = await call("verifyTransaction", encodeTransactionArguments(proof, transaction));
  assert.equal(inclusion.output, computeTransactionId(transaction));
  return { verifyFinality: finality.gas, verifyTransaction: inclusion.gas };
}

/** Changes each argument of a valid proof in turn, and expects the matching revert. */
export async function assertForgeriesRejected(
  call: CallContract,
  proof: TransactionProof,
  transaction: Transaction,
) {
  const valid = encodeTransactionArguments(proof, transaction);
  const [header, signature, payload, expiresAtMs, index, path] = valid;
  const otherHash = `0x${"11".repeat(32)}`;
  const [, aggregate] = encodeFinalityArguments({
    ...proof.finality,
    full: { contributors: "", signature: proof.finality.preliminary.signature },
  });
  const forgeries: [argumentIndex: number, value: unknown, error: string][] = [
    [0, { ...header, epoch: 1 }, "InvalidSignature"],
    [0, { ...header, height: header.height + 1n }, "InvalidSignature"],
    [0, { ...header, view_: header.view_ + 1n }, "InvalidSignature"],
    [0, { ...header, slot: header.slot + 1n }, "InvalidSignature"],
    [0, { ...header, proposer: header.proposer + 1 }, "InvalidSignature"],
    [0, { ...header, parentHash: otherHash }, "InvalidSignature"],
    [0, { ...header, metadataHash: otherHash }, "InvalidSignature"],
    [0, { ...header, transactionsRoot: otherHash }, "InvalidAuditPath"],
    [1, aggregate, "InvalidSignature"],
    [1, `0x${"00".repeat(128)}`, "InvalidSignature"],
    // (0, 2) is on the curve, and has order 3.
    [1, `0x${"00".repeat(127)}02`, "InvalidSignature"],
    [1, `${signature.slice(0, -8)}00000000`, "InvalidSignature"],
    [1, `${signature}00`, "InvalidSignature"],
    [2, `${payload}00`, "InvalidAuditPath"],
    [3, expiresAtMs + 1n, "InvalidAuditPath"],
    [4, index ^ 1, "InvalidAuditPath"],
    [4, index + 2 ** 20, "InvalidAuditPath"],
    [5, [...path, otherHash], "InvalidAuditPath"],
    [5, path.length > 0 ? path.slice(0, -1) : [otherHash], "InvalidAuditPath"],
  ];
  for (const [caseIndex, [argumentIndex, value, message]] of forgeries.entries()) {
    const values = (valid as readonly unknown[]).with(argumentIndex, value);
    await assert.rejects(call("verifyTransaction", values), { message }, `forgery ${caseIndex}`);
  }
}
