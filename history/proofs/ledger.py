"""The transfers of docs/ledger.md, and a model of their execution."""

import struct
from dataclasses import dataclass

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

TRANSFER_LAYOUT = struct.Struct("<32s32sQQ")
ACCOUNT_LAYOUT = struct.Struct("<QQ")
SIGNATURE_BYTES = 64
SUCCESS, MALFORMED, INVALID_SIGNATURE, WRONG_NONCE, OVERDRAFT, POINTLESS = range(6)


def encode_signed_message(chain_id: str, transfer: bytes) -> bytes:
    return b"tiercert-ledger/v1/transfer" + bytes.fromhex(chain_id) + transfer


@dataclass(frozen=True)
class Signer:
    secret_key: Ed25519PrivateKey

    @property
    def account(self) -> str:
        return self.secret_key.public_key().public_bytes_raw().hex()

    def sign_transfer(self, chain_id: str, recipient: str, amount: int, nonce: int) -> str:
        transfer = TRANSFER_LAYOUT.pack(bytes.fromhex(self.account), bytes.fromhex(recipient), amount, nonce)
        return (transfer + self.secret_key.sign(encode_signed_message(chain_id, transfer))).hex()


class LedgerModel:
    def __init__(self, chain_id: str, balances: dict[str, int]) -> None:
        self.chain_id = chain_id
        self.accounts = {account: (balance, 0) for account, balance in balances.items()}

    def encode_account(self, account: str) -> str:
        """Returns the value of the query `/account`."""
        return ACCOUNT_LAYOUT.pack(*self.accounts.get(account, (0, 0))).hex()

    def execute_transfer(self, payload: str) -> int:
        """Returns the result's code."""
        raw = bytes.fromhex(payload)
        if len(raw) != TRANSFER_LAYOUT.size + SIGNATURE_BYTES:
            return MALFORMED
        transfer, signature = raw[:-SIGNATURE_BYTES], raw[-SIGNATURE_BYTES:]
        sender, recipient, amount, nonce = TRANSFER_LAYOUT.unpack(transfer)
        try:
            Ed25519PublicKey.from_public_bytes(sender).verify(signature, encode_signed_message(self.chain_id, transfer))
        except InvalidSignature:
            return INVALID_SIGNATURE
        balance, expected_nonce = self.accounts.get(sender.hex(), (0, 0))
        if nonce != expected_nonce:
            return WRONG_NONCE
        code = POINTLESS if amount == 0 or sender == recipient else OVERDRAFT if amount > balance else SUCCESS
        paid_amount = amount if code == SUCCESS else 0
        self.accounts[sender.hex()] = (balance - paid_amount, nonce + 1)
        recipient_balance, recipient_nonce = self.accounts.get(recipient.hex(), (0, 0))
        self.accounts[recipient.hex()] = (recipient_balance + paid_amount, recipient_nonce)
        return code
