"""Runs programs without blocking the recorder's event loop."""

import asyncio
from asyncio.subprocess import DEVNULL, PIPE

COMMAND_TIMEOUT_S = 120


class CommandError(Exception):
    pass


async def run_command(*arguments: object) -> str:
    """Returns the standard output. Raises `CommandError` for any exit status but 0, and after a timeout."""
    words = [str(argument) for argument in arguments]
    process = await asyncio.create_subprocess_exec(*words, stdin=DEVNULL, stdout=PIPE, stderr=PIPE)
    try:
        output, errors = await asyncio.wait_for(process.communicate(), COMMAND_TIMEOUT_S)
    except TimeoutError:
        raise CommandError(f"`{' '.join(words)}` did not exit within {COMMAND_TIMEOUT_S} s") from None
    finally:
        if process.returncode is None:
            process.kill()
    if process.returncode:
        raise CommandError(f"`{' '.join(words)}` exited with {process.returncode}: {errors.decode()[-600:]}")
    return output.decode()
