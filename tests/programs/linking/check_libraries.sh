#!/bin/bash
# Programs are shipped to machines that have nothing installed, so they may load only the C library.
# Usage: check_libraries.sh FOLDER
set -euo pipefail

status=0
for program in "$1"/*; do
  [[ $(head -c2 "$program") == "#!" ]] && continue
  libraries=$(ldd "$program")
  if grep -vE '^\s*(linux-vdso\.so|lib[cm]\.so|/lib64/ld-linux)' <<<"$libraries"; then
    echo "$program needs the libraries above."
    status=1
  fi
done
exit $status
