// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// @title Verifies tiercert's full certificates, transaction proofs and results against the group key alone.
/// @notice Needs the BLS12-381 precompiles of EIP-2537 (Prague or later). Without them, deployment reverts.
/// @dev Points have the uncompressed encoding of EIP-2537, with each 48-byte field element padded to 64 bytes.
/// The contract is stateless after deployment: a caller that acts on a proof must itself prevent replays.
/// It accepts every epoch that has its group key. A new group key needs a new deployment.
contract TiercertVerifier {
    struct Header {
        uint64 epoch;
        uint64 height;
        uint64 view_; // `view` is a keyword.
        uint64 slot;
        uint32 proposer;
        uint32 transactionCount;
        bytes32 parentHash;
        bytes32 transactionsRoot;
        bytes32 metadataHash;
    }

    struct Result {
        uint32 code;
        int64 gasWanted;
        int64 gasUsed;
        bytes data;
        uint32 index;
        bytes32[] path;
    }

    /// @dev The last three fields are the inputs of the certifying block's `metadataHash`.
    struct Execution {
        uint64 appHeight;
        uint64 height;
        uint32 transactionCount;
        bytes32 resultsRoot;
        bytes appHash;
        bytes32 protocolHash;
        bytes32 nextEpochHash;
        bytes32[] executionHashes;
    }

    error InvalidGroupKey();
    error InvalidSignature();
    error InvalidAuditPath();
    error InvalidExecution();
    /// @notice The proof is valid, and shows a failure. The same payload may have succeeded with another expiry.
    error ExecutionFailed(uint32 code);
    /// @notice The call had too little gas to decide. It says nothing about the arguments.
    error InsufficientGas();
    error PrecompileFailed(address precompile);

    address private constant MODEXP = address(0x05);
    address private constant G1_ADD = address(0x0b);
    address private constant PAIRING_CHECK = address(0x0f);
    address private constant MAP_FP_TO_G1 = address(0x10);

    /// @dev A precompile consumes all the gas that it is given when a point is invalid, so that gas is capped.
    /// The most expensive call, a check of two pairs, costs 102,900. The remainder is a margin for repricing.
    uint256 private constant PRECOMPILE_GAS_LIMIT = 500_000;

    /// @dev The domain separation tag, followed by its length: DST_prime of RFC 9380.
    bytes private constant DST_PRIME = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_\x2b";
    bytes private constant FIELD_MODULUS = hex"00000000000000000000000000000000"
        hex"1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
    bytes private constant NEGATED_G2_GENERATOR =
        hex"00000000000000000000000000000000"
        hex"024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
        hex"00000000000000000000000000000000"
        hex"13e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        hex"00000000000000000000000000000000"
        hex"0d1b3cc2c7027888be51d9ef691d77bcb679afda66c73f17f9ee3837a55024f78c71363275a75d75d86bab79f74782aa"
        hex"00000000000000000000000000000000"
        hex"13fa4d4a0ad8b1ce186ed5061789213d993923066dddaf1040bc3ff59f825c78df74f2d75467e25e0f55f8a00fa030ed";

    bytes32 public immutable chainId;
    // The eight words of the group key. As immutables they cost 16,800 gas less a call than in storage.
    bytes32 private immutable key0;
    bytes32 private immutable key1;
    bytes32 private immutable key2;
    bytes32 private immutable key3;
    bytes32 private immutable key4;
    bytes32 private immutable key5;
    bytes32 private immutable key6;
    bytes32 private immutable key7;

    /// @param groupKey The genesis's `group_key`, a G2 point of 256 bytes.
    /// @param chainId_ The genesis's `chain_id`.
    constructor(bytes memory groupKey, bytes32 chainId_) {
        // The identity would accept the identity as the signature of every block.
        if (groupKey.length != 256 || keccak256(groupKey) == keccak256(new bytes(256))) revert InvalidGroupKey();
        // Paired with the identity of G1, every point of the subgroup passes, and every other input fails.
        if (!checkPairing(bytes.concat(new bytes(128), groupKey))) revert InvalidGroupKey();
        (key0, key1, key2, key3, key4, key5, key6, key7) =
            abi.decode(groupKey, (bytes32, bytes32, bytes32, bytes32, bytes32, bytes32, bytes32, bytes32));
        chainId = chainId_;
    }

    /// @notice Returns the hash of a block that is final at level full, and reverts for any other header.
    /// @param signature The finality object's `full.signature`, a G1 point of 128 bytes.
    function verifyFinality(Header calldata header, bytes calldata signature) public view returns (bytes32 blockHash) {
        if (signature.length != 128) revert InvalidSignature();
        blockHash = computeBlockHash(header);
        bytes memory point =
            hashToG1(abi.encodePacked("tiercert/v1/commit", chainId, header.epoch, header.height, blockHash));
        bytes memory groupKey = abi.encode(key0, key1, key2, key3, key4, key5, key6, key7);
        if (!checkPairing(bytes.concat(signature, NEGATED_G2_GENERATOR, point, groupKey))) revert InvalidSignature();
    }

    /// @notice Returns the id of a transaction that is in a block at level full, and reverts for any other.
    /// @param path The RFC 6962 audit path of the leaf at `index`.
    function verifyTransaction(
        Header calldata header,
        bytes calldata signature,
        bytes calldata payload,
        uint64 expiresAtMs,
        uint32 index,
        bytes32[] calldata path
    ) external view returns (bytes32 id) {
        id = computeTransactionId(payload, expiresAtMs);
        if (computeRoot(id, index, header.transactionCount, path) != header.transactionsRoot) revert InvalidAuditPath();
        verifyFinality(header, signature);
    }

    /// @notice Returns the id of a transaction that has executed with code 0, and reverts for any other.
    /// @dev Anyone can resend a payload with another expiry, so prevent replays by the payload's own nonce, not by the id.
    /// @param header That of the block that certifies `execution`.
    function verifySuccess(
        Header calldata header,
        bytes calldata signature,
        bytes calldata payload,
        uint64 expiresAtMs,
        Result calldata result,
        Execution calldata execution
    ) external view returns (bytes32 id) {
        id = computeTransactionId(payload, expiresAtMs);
        checkResult(id, result, execution);
        checkExecution(execution, header.metadataHash);
        verifyFinality(header, signature);
        if (result.code != 0) revert ExecutionFailed(result.code);
    }

    function checkResult(bytes32 id, Result calldata result, Execution calldata execution) private pure {
        bytes memory numbers = abi.encodePacked(result.code, result.gasWanted, result.gasUsed);
        bytes32 resultHash = sha256(bytes.concat("tiercert/v1/result", id, numbers, sha256(result.data)));
        bytes32 root = computeRoot(resultHash, result.index, execution.transactionCount, result.path);
        if (root != execution.resultsRoot) revert InvalidAuditPath();
    }

    function checkExecution(Execution calldata execution, bytes32 metadataHash) private pure {
        bytes32[] calldata hashes = execution.executionHashes;
        bytes memory metadata =
            abi.encodePacked("tiercert/v1/metadata", execution.protocolHash, execution.nextEpochHash, hashes);
        if (sha256(metadata) != metadataHash) revert InvalidExecution();
        bytes memory numbers = abi.encodePacked(execution.appHeight, execution.height, execution.transactionCount);
        bytes32 executionHash =
            sha256(bytes.concat("tiercert/v1/execution", numbers, execution.resultsRoot, sha256(execution.appHash)));
        for (uint256 index = 0; index < hashes.length; index++) {
            if (hashes[index] == executionHash) return;
        }
        revert InvalidExecution();
    }

    function computeTransactionId(bytes calldata payload, uint64 expiresAtMs) private pure returns (bytes32) {
        return sha256(abi.encodePacked("tiercert/v1/transaction", expiresAtMs, payload));
    }

    function computeBlockHash(Header calldata header) private pure returns (bytes32) {
        bytes memory numbers = abi.encodePacked(
            header.epoch, header.height, header.view_, header.slot, header.proposer, header.transactionCount
        );
        return sha256(
            bytes.concat("tiercert/v1/block", numbers, header.parentHash, header.transactionsRoot, header.metadataHash)
        );
    }

    /// @dev `width` is the number of nodes in the current level. An unpaired last node moves up unchanged.
    function computeRoot(bytes32 id, uint256 index, uint256 width, bytes32[] calldata path)
        private
        pure
        returns (bytes32 node)
    {
        if (index >= width) revert InvalidAuditPath();
        node = sha256(abi.encodePacked(uint8(0), id));
        uint256 usedCount = 0;
        for (; width > 1; (index, width) = (index / 2, (width + 1) / 2)) {
            if ((index ^ 1) >= width) continue;
            if (usedCount == path.length) revert InvalidAuditPath();
            (bytes32 left, bytes32 right) = index % 2 == 0 ? (node, path[usedCount]) : (path[usedCount], node);
            node = sha256(abi.encodePacked(uint8(1), left, right));
            usedCount++;
        }
        if (usedCount != path.length) revert InvalidAuditPath();
    }

    /// @dev `hash_to_curve` of RFC 9380, with `expand_message_xmd` unrolled for 128 bytes. The precompile clears
    /// the cofactor of each summand, which equals clearing that of the sum.
    function hashToG1(bytes memory message) private view returns (bytes memory) {
        bytes32 b0 = sha256(abi.encodePacked(bytes32(0), bytes32(0), message, uint16(128), uint8(0), DST_PRIME));
        bytes32 b1 = sha256(abi.encodePacked(b0, uint8(1), DST_PRIME));
        bytes32 b2 = sha256(abi.encodePacked(b0 ^ b1, uint8(2), DST_PRIME));
        bytes32 b3 = sha256(abi.encodePacked(b0 ^ b2, uint8(3), DST_PRIME));
        bytes32 b4 = sha256(abi.encodePacked(b0 ^ b3, uint8(4), DST_PRIME));
        return callPrecompile(G1_ADD, bytes.concat(mapToG1(b1, b2), mapToG1(b3, b4)));
    }

    /// @dev Reduces the 64-byte integer `high | low` by raising it to the power 1 modulo the field's modulus.
    function mapToG1(bytes32 high, bytes32 low) private view returns (bytes memory) {
        bytes memory input = abi.encodePacked(uint256(64), uint256(1), uint256(64), high, low, uint8(1), FIELD_MODULUS);
        return callPrecompile(MAP_FP_TO_G1, callPrecompile(MODEXP, input));
    }

    /// @dev For inputs that are valid by construction.
    function callPrecompile(address precompile, bytes memory input) private view returns (bytes memory) {
        (bool success, bytes memory output) = tryPrecompile(precompile, input);
        if (!success || output.length == 0) revert PrecompileFailed(precompile);
        return output;
    }

    /// @dev Whether the product of the pairings is 1. The precompile checks that each point is in its subgroup.
    function checkPairing(bytes memory pairs) private view returns (bool) {
        (bool success, bytes memory output) = tryPrecompile(PAIRING_CHECK, pairs);
        if (success && output.length != 32) revert PrecompileFailed(PAIRING_CHECK);
        return success && abi.decode(output, (bool));
    }

    /// @dev A precompile fails alike for invalid input and for lack of gas, so a failure counts only if it had the
    /// whole limit. A call that gets less leaves its caller 1/64 of the gas (EIP-150), which is below limit / 63.
    function tryPrecompile(address precompile, bytes memory input)
        private
        view
        returns (bool success, bytes memory output)
    {
        (success, output) = precompile.staticcall{gas: PRECOMPILE_GAS_LIMIT}(input);
        if (!success && gasleft() < PRECOMPILE_GAS_LIMIT / 63) revert InsufficientGas();
    }
}
