"""The notes by which a new keeper asks for its guide. src/keeper/machine/join_probe.cpp describes them."""

import ctypes
import ctypes.util
import hashlib
import os
import socket

from harness import ClusterTest

CRYPTO = ctypes.CDLL(ctypes.util.find_library("crypto"))
CRYPTO.EVP_CIPHER_CTX_new.restype = CRYPTO.EVP_aes_256_gcm.restype = ctypes.c_void_p
GET_TAG = 0x10


def encrypt(secret: bytes, nonce: bytes, text: bytes, covered: bytes) -> bytes:
    """Returns the whole note."""
    cipher, kind = ctypes.c_void_p(CRYPTO.EVP_CIPHER_CTX_new()), ctypes.c_void_p(CRYPTO.EVP_aes_256_gcm())
    hidden, tag, count = ctypes.create_string_buffer(64), ctypes.create_string_buffer(16), ctypes.byref(ctypes.c_int())
    assert CRYPTO.EVP_EncryptInit_ex(cipher, kind, None, hashlib.sha256(secret).digest(), nonce)
    assert CRYPTO.EVP_EncryptUpdate(cipher, None, count, covered, len(covered))
    assert CRYPTO.EVP_EncryptUpdate(cipher, hidden, count, text.ljust(64), 64)
    assert CRYPTO.EVP_EncryptFinal_ex(cipher, tag, count) and CRYPTO.EVP_CIPHER_CTX_ctrl(cipher, GET_TAG, 16, tag)
    CRYPTO.EVP_CIPHER_CTX_free(cipher)
    return b"?" + nonce + hidden.raw + tag.raw


def ask(address: str, secret: bytes) -> bytes:
    return encrypt(secret, os.urandom(12), address.encode(), b"")


class JoiningTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.up()
        self.key = (self.dir / "credentials/member.key").read_bytes()

    def ring(self, question: bytes) -> str | None:
        """Returns the guide, or None if there is no answer."""
        host, port = (self.folder("m0") / "address").read_text().split(":")
        with socket.create_connection((host, int(port)), timeout=60) as connection, connection.makefile("rb") as stream:
            connection.sendall(question)
            connection.shutdown(socket.SHUT_WR)
            note = stream.read()
        if not note:
            return None
        text = encrypt(self.key, note[1:13], note[13:77], b"")[13:77]  # the cipher is its own inverse
        self.assertEqual(note, encrypt(self.key, note[1:13], text, question))
        return text.decode().strip()

    def test_only_a_note_with_the_key_gets_a_guide_or_becomes_one(self) -> None:
        self.assertIsNone(self.ring(ask("stranger:1", b"another key")))
        self.assertIsNone(self.ring(ask("short:1", self.key)[:-1]))
        guides = [f"guide:{port}" for port in range(1, 33)]
        self.assertEqual([self.ring(ask(address, self.key)) for address in guides], [""] * 32)
        self.assertEqual([self.ring(ask(f"late:{port}", self.key)) for port in range(1, 33)], guides)
        self.assertIsNone(self.ring(ask("stranger:1", b"another key")))

    def test_a_question_is_answered_once(self) -> None:
        question = ask("guide:1", self.key)
        self.assertEqual([self.ring(question), self.ring(question)], ["", None])
