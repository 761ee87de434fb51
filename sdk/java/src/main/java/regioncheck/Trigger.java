package regioncheck;

import com.google.gson.annotations.SerializedName;

/** Why a check was made. */
public enum Trigger {
  @SerializedName("sign_in") SIGN_IN,
  @SerializedName("action") ACTION,
  @SerializedName("timer") TIMER,
  @SerializedName("address_change") ADDRESS_CHANGE,
  @SerializedName("movement") MOVEMENT,
  @SerializedName("retry") RETRY
}
