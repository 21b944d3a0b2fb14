// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.24;

/// @title The contract on settlement through which chains post their blocks.
/// @notice Belay believes every BatchPosted log that its configured inbox emits, and a posted block
/// outranks a published one. So whoever can post for a chain can roll it back, and with it every
/// chain that consumed from it. This inbox lets only a chain's own batcher post for it.
///
/// It posts hashes, and no data. It does not check that a batch extends the last one, because the
/// last one may hold invalid blocks, which only Belay can tell. Belay ignores a batch that does not fit.
///
/// This is a reference, and has not been audited.
contract BatchInbox {
    /// @notice Names each chain's batcher. It should be a multisig.
    address public owner;
    /// @notice Becomes the owner by calling acceptOwnership, so that a mistyped address loses nothing.
    address public pendingOwner;
    /// @notice The only account that may post for a chain. With the zero address, nobody may.
    mapping(uint256 chainID => address) public batcherOf;

    /// @notice The one event that Belay reads. blockHashes[0] is block firstNumber, a child of parentHash.
    event BatchPosted(uint256 indexed chainID, uint64 firstNumber, bytes32 parentHash, bytes32[] blockHashes);
    event BatcherSet(uint256 indexed chainID, address batcher);
    event OwnerSet(address indexed owner);

    error NotOwner();
    error NotPendingOwner();
    error NotBatcher(uint256 chainID);
    error EmptyBatch();

    modifier onlyOwner() {
        if (msg.sender != owner) revert NotOwner();
        _;
    }

    constructor(address firstOwner) {
        owner = firstOwner;
        emit OwnerSet(firstOwner);
    }

    /// @notice Posts consecutive blocks of a chain.
    function postBatch(uint256 chainID, uint64 firstNumber, bytes32 parentHash, bytes32[] calldata blockHashes) external {
        if (msg.sender != batcherOf[chainID]) revert NotBatcher(chainID);
        if (blockHashes.length == 0) revert EmptyBatch();
        emit BatchPosted(chainID, firstNumber, parentHash, blockHashes);
    }

    /// @notice Gives a chain a batcher, in place of any that it had.
    function setBatcher(uint256 chainID, address batcher) external onlyOwner {
        batcherOf[chainID] = batcher;
        emit BatcherSet(chainID, batcher);
    }

    function transferOwnership(address next) external onlyOwner {
        pendingOwner = next;
    }

    function acceptOwnership() external {
        if (msg.sender != pendingOwner) revert NotPendingOwner();
        (owner, pendingOwner) = (msg.sender, address(0));
        emit OwnerSet(msg.sender);
    }
}
