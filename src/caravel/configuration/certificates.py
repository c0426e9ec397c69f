"""Generation of a cluster's certificate authority and node certificate."""

import datetime
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID

from caravel.configuration.private_files import write_private_file
from caravel.transport.credentials import Credentials
from caravel.transport.tls import NODE_SERVER_NAME

CERTIFICATE_FILE_NAME = "node.pem"
_AUTHORITY_NAME = "Caravel cluster CA"
_VALIDITY = datetime.timedelta(days=3650)
_CLOCK_SKEW = datetime.timedelta(days=1)


def add_certificates(credentials: Credentials, directory: Path) -> Credentials:
    """Write a node key and certificate to `directory`, and return `credentials` with TLS on.

    The authority's key is discarded, so nobody can issue a second certificate.
    """
    authority_key = ec.generate_private_key(ec.SECP256R1())
    node_key = ec.generate_private_key(ec.SECP256R1())
    signing_usage = x509.KeyUsage(
        key_cert_sign=True,
        crl_sign=False,
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    authority_certificate = _sign_certificate(
        _AUTHORITY_NAME,
        authority_key,
        authority_key,
        [x509.BasicConstraints(ca=True, path_length=0), signing_usage],
    )
    node_certificate = _sign_certificate(
        NODE_SERVER_NAME,
        node_key,
        authority_key,
        [
            x509.BasicConstraints(ca=False, path_length=None),
            x509.SubjectAlternativeName([x509.DNSName(NODE_SERVER_NAME)]),
            x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]),
        ],
    )
    certificate_file = directory.absolute() / CERTIFICATE_FILE_NAME
    key_pem = node_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    write_private_file(certificate_file, key_pem + node_certificate)
    return msgspec.structs.replace(
        credentials,
        ca_certificate=authority_certificate.decode(),
        certificate_file=str(certificate_file),
    )


def _sign_certificate(
    subject_name: str,
    subject_key: ec.EllipticCurvePrivateKey,
    authority_key: ec.EllipticCurvePrivateKey,
    critical_extensions: list[x509.ExtensionType],
) -> bytes:
    now = datetime.datetime.now(datetime.UTC)
    subject_id = x509.SubjectKeyIdentifier.from_public_key(subject_key.public_key())
    authority_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    builder = (
        x509.CertificateBuilder()
        .subject_name(x509.Name.from_rfc4514_string(f"CN={subject_name}"))
        .issuer_name(x509.Name.from_rfc4514_string(f"CN={_AUTHORITY_NAME}"))
        .public_key(subject_key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW)
        .not_valid_after(now + _VALIDITY)
        .add_extension(subject_id, critical=False)
        .add_extension(authority_id, critical=False)
    )
    for extension in critical_extensions:
        builder = builder.add_extension(extension, critical=True)
    return builder.sign(authority_key, SHA256()).public_bytes(Encoding.PEM)
