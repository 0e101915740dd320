package dev.tallow.devcluster.packet;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;

/** The Linux system calls that Java 17 lacks. A failure throws {@link LastErrorException}. */
final class Libc {
  static {
    Native.register(Platform.C_LIBRARY_NAME);
  }

  private Libc() {}

  static native int unshare(int flags) throws LastErrorException;

  /** Returns -1, without an exception, if the caller lacks the privilege. */
  static native int nice(int increment);

  static native int open(String path, int flags) throws LastErrorException;

  static native int ioctl(int descriptor, long request, byte[] argument) throws LastErrorException;

  static native long read(int descriptor, byte[] buffer, long length) throws LastErrorException;

  static native long write(int descriptor, byte[] buffer, long length) throws LastErrorException;
}
