package dev.tallow.plugin.standby;

import java.lang.reflect.Field;

/** Reaches the state of HBase for which it has no coprocessor API. */
final class PrivateFields {
  private PrivateFields() {}

  static Field getField(Class<?> owner, String name) throws NoSuchFieldException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
